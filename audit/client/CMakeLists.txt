# A project of its own, as a user's would be: it sees only the installed library.
cmake_minimum_required(VERSION 3.22)
project(gridcast_audit LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
add_compile_options(-O2 -Wall -Wextra)
find_package(gridcast REQUIRED)
find_package(Threads REQUIRED)
find_package(ZLIB REQUIRED)
link_libraries(gridcast::gridcast Threads::Threads ZLIB::ZLIB)

add_executable(client client.cpp bad_wire.cpp orders.cpp)
add_executable(corners corners.cpp)
add_executable(pieces pieces.cpp)
add_executable(operations operations.cpp)
add_executable(names names.cpp)
add_executable(stage stage.cpp)
add_executable(stepper stepper.cpp)
