# Part of Gridcast's own build, and also a project of its own that uses an installed Gridcast.
if(CMAKE_SOURCE_DIR STREQUAL CMAKE_CURRENT_SOURCE_DIR)
  cmake_minimum_required(VERSION 3.22)
  project(gridcast_examples C CXX)
  find_package(gridcast 0.2 REQUIRED)
  if(TARGET gridcast::fortran)
    enable_language(Fortran)
  endif()
endif()
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})

add_executable(sum_cpp sum.cpp)
target_link_libraries(sum_cpp PRIVATE gridcast::gridcast)

add_executable(survive survive.cpp)
target_link_libraries(survive PRIVATE gridcast::gridcast)

add_executable(heat heat.cpp)
target_link_libraries(heat PRIVATE gridcast::gridcast)

add_executable(solver solver.cpp)
target_link_libraries(solver PRIVATE gridcast::gridcast)

add_executable(plain tutorial/plain.cpp)
target_link_libraries(plain PRIVATE gridcast::gridcast)

add_executable(resilient tutorial/resilient.cpp)
target_link_libraries(resilient PRIVATE gridcast::gridcast)

add_executable(sum_c sum.c)
target_link_libraries(sum_c PRIVATE gridcast::gridcast)

if(TARGET gridcast::fortran)
  add_executable(sum_fortran sum.f90)
  target_link_libraries(sum_fortran PRIVATE gridcast::fortran)
  add_executable(ring_fortran ring.f90)
  target_link_libraries(ring_fortran PRIVATE gridcast::fortran)
endif()

find_path(STB_INCLUDE_DIR stb/stb_image_write.h)
if(STB_INCLUDE_DIR)
  add_library(ocean OBJECT ocean/basin.cpp ocean/earlier_checkpoints.cpp ocean/halo.cpp
                           ocean/model.cpp ocean/options.cpp ocean/other_grid.cpp
                           ocean/picture.cpp ocean/tile.cpp ocean/tiling.cpp ocean/whole_file.cpp)
  target_include_directories(ocean PUBLIC ocean)
  target_include_directories(ocean SYSTEM PRIVATE ${STB_INCLUDE_DIR})
  target_link_libraries(ocean PUBLIC gridcast::gridcast)
  add_executable(ocean_model ocean/main.cpp)
  target_link_libraries(ocean_model PRIVATE ocean)
else()
  message(STATUS "Skipping the ocean example: stb_image_write.h was not found")
endif()
