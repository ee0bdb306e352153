# Every dependency is header-only or static, so that the binary needs only glibc.
find_package(Threads REQUIRED)
set(OPENSSL_USE_STATIC_LIBS ON)
find_package(OpenSSL 3)
if(NOT OpenSSL_FOUND)
  list(APPEND missing_dependencies "OpenSSL 3 (static libraries)")
endif()

add_library(chainps_dependencies INTERFACE)
foreach(header
    boost/unordered/unordered_flat_map.hpp CLI/CLI.hpp fmt/format.h nlohmann/json.hpp toml++/toml.h xxhash.h)
  string(MAKE_C_IDENTIFIER ${header} identifier)
  find_path(CHAINPS_INCLUDE_${identifier} ${header})
  if(NOT CHAINPS_INCLUDE_${identifier})
    list(APPEND missing_dependencies ${header})
  endif()
  target_include_directories(chainps_dependencies SYSTEM INTERFACE ${CHAINPS_INCLUDE_${identifier}})
endforeach()
if(missing_dependencies)
  list(JOIN missing_dependencies ", " missing_dependencies)
  message(FATAL_ERROR "Missing C++ libraries: ${missing_dependencies}. Install them with one of:
  apt install libboost1.81-dev libcli11-dev libfmt-dev libssl-dev libtomlplusplus-dev libxxhash-dev nlohmann-json3-dev
  conda install -c conda-forge libboost-headers cli11 fmt libopenssl-static tomlplusplus xxhash nlohmann_json
After Debian 12, the Boost package is libboost-dev. Set CMAKE_PREFIX_PATH to search another prefix.")
endif()
target_include_directories(chainps_dependencies INTERFACE ${PROJECT_SOURCE_DIR}/include ${PROJECT_SOURCE_DIR}/src)
target_compile_definitions(chainps_dependencies INTERFACE
  XXH_INLINE_ALL $<$<BOOL:${CHAINPS_TEST_HOOKS}>:CHAINPS_TEST_HOOKS>)
set_source_files_properties(src/base/protocol_version.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON SKIP_PRECOMPILE_HEADERS ON
  COMPILE_DEFINITIONS CHAINPS_VERSION="${PROJECT_VERSION}")
# Fused multiply-add contraction would make replicas on different CPUs diverge.
target_compile_options(chainps_dependencies INTERFACE
  -Wall -Wextra -Wno-missing-field-initializers $<$<CXX_COMPILER_ID:GNU>:-Wno-subobject-linkage>
  -ffp-contract=off -fno-math-errno -fno-strict-aliasing -fno-semantic-interposition -fno-trapping-math)
# At -O3, GCC 12 reports impossible sizes for a literal that is prepended to a temporary std::string.
if(CMAKE_CXX_COMPILER_ID STREQUAL GNU AND CMAKE_CXX_COMPILER_VERSION VERSION_LESS 13)
  target_compile_options(chainps_dependencies INTERFACE -Wno-restrict -Wno-stringop-overflow)
endif()
target_link_libraries(chainps_dependencies INTERFACE Threads::Threads)
