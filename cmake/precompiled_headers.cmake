# Defines `target`, which precompiles the commonly used headers and those in the remaining arguments. Project headers
# are left out, because a change to one would rebuild everything.
function(chainps_add_precompiled_headers target)
  file(CONFIGURE OUTPUT ${target}.cc CONTENT "")
  add_library(${target} OBJECT ${CMAKE_CURRENT_BINARY_DIR}/${target}.cc)
  target_link_libraries(${target} PRIVATE chainps_dependencies)
  target_precompile_headers(${target} PRIVATE
    <algorithm> <chrono> <deque> <filesystem> <functional> <map> <memory> <mutex> <optional> <set> <span> <string>
    <thread> <vector> <boost/container/small_vector.hpp> <boost/pfr/core.hpp> <boost/unordered/unordered_flat_map.hpp>
    <fmt/format.h> ${ARGN})
endfunction()

function(chainps_use_precompiled_headers target headers_target)
  if(CMAKE_DISABLE_PRECOMPILE_HEADERS)
    return()
  endif()
  target_precompile_headers(${target} REUSE_FROM ${headers_target})
  # Executables default to -fPIE, with which GCC rejects headers that were precompiled with -fPIC.
  target_compile_options(${target} PRIVATE -fPIC)
endfunction()

chainps_add_precompiled_headers(chainps_common_headers)
