# Every dependency is header-only or static, so that the binary needs only glibc.
find_package(Threads REQUIRED)
set(OPENSSL_USE_STATIC_LIBS ON)
find_package(OpenSSL 3 REQUIRED)

add_library(chainps_dependencies INTERFACE)
foreach(header boost/pfr.hpp CLI/CLI.hpp fmt/format.h nlohmann/json.hpp toml++/toml.h xxhash.h)
  string(MAKE_C_IDENTIFIER ${header} identifier)
  find_path(CHAINPS_INCLUDE_${identifier} ${header} REQUIRED)
  target_include_directories(chainps_dependencies SYSTEM INTERFACE ${CHAINPS_INCLUDE_${identifier}})
endforeach()
target_include_directories(chainps_dependencies INTERFACE ${PROJECT_SOURCE_DIR}/include ${PROJECT_SOURCE_DIR}/src)
target_compile_definitions(chainps_dependencies INTERFACE
  XXH_INLINE_ALL $<$<BOOL:${CHAINPS_TEST_HOOKS}>:CHAINPS_TEST_HOOKS>)
# Fused multiply-add contraction would make replicas on different CPUs diverge.
target_compile_options(chainps_dependencies INTERFACE
  -Wall -Wextra -Wno-missing-field-initializers -Wno-subobject-linkage
  -ffp-contract=off -fno-math-errno -fno-strict-aliasing -fno-semantic-interposition -fno-trapping-math)
target_link_libraries(chainps_dependencies INTERFACE Threads::Threads)
