#include "base/simd.h"

#include "base/check.h"

namespace chainps {

SimdLevel simd_detail::active_level = detect_simd_level();

SimdLevel detect_simd_level() noexcept {
#ifdef __x86_64__
  __builtin_cpu_init();
  if (__builtin_cpu_supports("avx512f") && __builtin_cpu_supports("avx512vl") && __builtin_cpu_supports("avx512dq") &&
      __builtin_cpu_supports("avx512bw")) {
    return SimdLevel::kAvx512;
  }
  if (__builtin_cpu_supports("avx2")) return SimdLevel::kAvx2;
#endif
  return SimdLevel::kBaseline;
}

void set_simd_level(SimdLevel level) {
  CHAINPS_CHECK(level <= detect_simd_level());
  simd_detail::active_level = level;
}

}  // namespace chainps
