# Compiles CLI11's implementation once instead of in every file that includes it. Before version 2.3 it has no impl/
# directory and ignores CLI11_COMPILE.
file(GLOB cli11_includes ${CHAINPS_INCLUDE_CLI_CLI_hpp}/CLI/impl/*_inl.hpp)
list(TRANSFORM cli11_includes REPLACE "(.+)" "#include \"\\1\"\n")
string(JOIN "" cli11_source ${cli11_includes})
file(CONFIGURE OUTPUT cli11.cc CONTENT "${cli11_source}")

add_library(chainps_cli11 STATIC ${PROJECT_BINARY_DIR}/cli11.cc)
target_compile_definitions(chainps_cli11 PUBLIC CLI11_COMPILE)
target_link_libraries(chainps_cli11 PUBLIC chainps_dependencies)
