cmake_minimum_required(VERSION 3.25)
project(fit_rows LANGUAGES CXX)

find_package(chainps 0.1 REQUIRED)
add_executable(fit_rows fit_rows.cc)
target_link_libraries(fit_rows PRIVATE chainps::client)
