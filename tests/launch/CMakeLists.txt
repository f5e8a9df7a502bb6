gridcast_tests(launch USES gridcast_launch)
add_dependencies(launch_tests gridcast_command random-client check-history)
target_compile_definitions(launch_tests PRIVATE GRIDCAST_BUILD="${PROJECT_BINARY_DIR}"
                                                GRIDCAST_SOURCE="${PROJECT_SOURCE_DIR}")

add_executable(planned_rank planned_rank.cpp)
target_link_libraries(planned_rank PRIVATE gridcast)
add_dependencies(launch_tests planned_rank)
target_compile_definitions(launch_tests PRIVATE GRIDCAST_PLANNED_RANK="$<TARGET_FILE:planned_rank>")

add_executable(steady_model steady_model.cpp)
set_target_properties(steady_model PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
target_link_libraries(steady_model PRIVATE gridcast)
add_dependencies(launch_tests steady_model)

add_subdirectory(simulation)
