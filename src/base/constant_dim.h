#pragma once

#include <cstddef>
#include <type_traits>

#include "base/simd.h"

namespace chainps {

/// Calls run_vectorized() with `kernel(dim)`, where a common `dim` is a compile-time constant. The loops over a row are
/// then unrolled, which halves the instructions of a cheap kernel.
template <class Kernel>
void run_with_constant_dim(size_t dim, Kernel kernel) {
  const auto run_kernel = [&](auto value) { run_vectorized([=] { kernel(value); }); };
  switch (dim) {
    case 1:
      return run_kernel(std::integral_constant<size_t, 1>{});
    case 4:
      return run_kernel(std::integral_constant<size_t, 4>{});
    case 8:
      return run_kernel(std::integral_constant<size_t, 8>{});
    case 16:
      return run_kernel(std::integral_constant<size_t, 16>{});
    case 32:
      return run_kernel(std::integral_constant<size_t, 32>{});
    case 64:
      return run_kernel(std::integral_constant<size_t, 64>{});
    case 128:
      return run_kernel(std::integral_constant<size_t, 128>{});
    default:
      return run_kernel(dim);
  }
}

}  // namespace chainps
