#pragma once

#include <cstdint>
#include <vector>

// A kernel is a plain loop, which the compiler vectorizes once per instruction set. The variants agree bit for bit
// because the build forbids contraction and reassociation, and IEEE 754 defines +, -, *, / and sqrt exactly.
namespace chainps {

/// kBaseline is SSE2 on x86-64 and NEON on AArch64.
enum class SimdLevel : uint8_t { kBaseline, kAvx2, kAvx512 };

/// Returns the levels that this CPU supports. The last is the highest, and the default.
std::vector<SimdLevel> list_simd_levels();
/// Selects a supported level, to compare variants. Not thread-safe.
void set_simd_level(SimdLevel level);

namespace simd_detail {

extern SimdLevel active_level;

// `flatten` inlines the kernel and its callees, which compiles them for the wrapper's target.
template <class Kernel>
[[gnu::flatten, gnu::noinline]] auto run_baseline(Kernel kernel) {
  return kernel();
}

#ifdef __x86_64__
template <class Kernel>
[[gnu::flatten, gnu::target("avx2")]] auto run_avx2(Kernel kernel) {
  return kernel();
}

template <class Kernel>
[[gnu::flatten, gnu::target("avx512f,avx512vl,avx512dq,avx512bw")]] auto run_avx512(Kernel kernel) {
  return kernel();
}
#endif

}  // namespace simd_detail

/// Returns kernel(), compiled for the active SimdLevel.
template <class Kernel>
auto run_vectorized(Kernel kernel) {
#ifdef __x86_64__
  if (simd_detail::active_level == SimdLevel::kAvx512) return simd_detail::run_avx512(kernel);
  if (simd_detail::active_level == SimdLevel::kAvx2) return simd_detail::run_avx2(kernel);
#endif
  return simd_detail::run_baseline(kernel);
}

}  // namespace chainps
