#include "base/simd.h"

namespace chainps {

SimdLevel simd_detail::active_level = list_simd_levels().back();

std::vector<SimdLevel> list_simd_levels() {
  std::vector levels{SimdLevel::kBaseline};
#ifdef __x86_64__
  __builtin_cpu_init();
  if (__builtin_cpu_supports("avx2")) levels.push_back(SimdLevel::kAvx2);
  if (__builtin_cpu_supports("avx512f") && __builtin_cpu_supports("avx512vl") && __builtin_cpu_supports("avx512dq") &&
      __builtin_cpu_supports("avx512bw")) {
    levels.push_back(SimdLevel::kAvx512);
  }
#endif
  return levels;
}

void set_simd_level(SimdLevel level) { simd_detail::active_level = level; }

}  // namespace chainps
