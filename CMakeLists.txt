cmake_minimum_required(VERSION 3.25)
project(chainps VERSION 0.2.0 LANGUAGES CXX)

option(CHAINPS_BUILD_TESTS "Build the C++ tests" OFF)
option(CHAINPS_BUILD_FUZZERS "Include the libFuzzer targets, which require Clang, in the tests" OFF)
option(CHAINPS_TEST_HOOKS "Compile in the seeded bugs and coverage probes of src/base/test_hooks.h" OFF)
option(CMAKE_UNITY_BUILD "Compile source files in batches, which instantiates shared templates less often" ON)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_SCAN_FOR_MODULES OFF)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()

include(cmake/dependencies.cmake)
include(cmake/cli11.cmake)
include(cmake/modules.cmake)
include(cmake/portable.cmake)
include(cmake/precompiled_headers.cmake)

chainps_add_module(base chainps_dependencies)
chainps_add_module(ring chainps_base)
chainps_add_module(store chainps_base)
chainps_add_module(wire chainps_ring)
chainps_add_module(range chainps_store chainps_wire)
chainps_add_module(chain chainps_range)
chainps_add_module(session chainps_wire)
chainps_add_module(membership chainps_session)
chainps_add_module(os chainps_base)
chainps_add_module(net chainps_os chainps_wire OpenSSL::SSL)
chainps_add_module(metrics chainps_net)
chainps_add_module(etcd chainps_net)
chainps_add_module(client chainps_session chainps_net)
chainps_add_module(checkpoint chainps_chain chainps_client)
chainps_add_module(safetensors chainps_checkpoint)
chainps_add_module(server chainps_checkpoint chainps_metrics)
chainps_add_module(manager chainps_etcd chainps_membership chainps_checkpoint chainps_metrics)
chainps_add_module(launcher chainps_manager)
chainps_add_module(bench chainps_launcher)

set(version_source ${PROJECT_BINARY_DIR}/version.cc)
add_custom_target(chainps_version BYPRODUCTS ${version_source} COMMENT "Reading the commit" VERBATIM
  COMMAND ${CMAKE_COMMAND} -DVERSION=${PROJECT_VERSION} -DSOURCE_DIRECTORY=${PROJECT_SOURCE_DIR}
          -DOUTPUT_FILE=${version_source} -P ${PROJECT_SOURCE_DIR}/cmake/write_version.cmake)
set_source_files_properties(${version_source} PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON SKIP_PRECOMPILE_HEADERS ON)

file(GLOB cli_sources CONFIGURE_DEPENDS src/cli/*.cc)
add_executable(chainps ${cli_sources} ${version_source})
target_link_libraries(chainps PRIVATE chainps_bench chainps_safetensors chainps_server chainps_cli11)
chainps_link_portably(chainps)
chainps_use_precompiled_headers(chainps chainps_common_headers)

# Boost.Beast and CLI11 take the longest to compile, and neither is on the data path.
target_compile_options(chainps_cli11 PRIVATE -O1)
foreach(target chainps_etcd chainps_manager)
  # GCC warns that ThreadSanitizer ignores the fence around each Asio handler. No data here depends on those fences.
  target_compile_options(${target} PRIVATE -O1 $<$<CXX_COMPILER_ID:GNU>:-Wno-tsan>)
  set_target_properties(${target} PROPERTIES DISABLE_PRECOMPILE_HEADERS ON)
endforeach()
set_source_files_properties(src/base/fmt_library.cc src/etcd/connection.cc
  PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)

include(cmake/install.cmake)
add_subdirectory(python)

if(CHAINPS_BUILD_TESTS)
  enable_testing()
  add_subdirectory(tests)
  add_subdirectory(benchmarks)
endif()
