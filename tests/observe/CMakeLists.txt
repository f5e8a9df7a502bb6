gridcast_tests(observe USES gridcast_observe gridcast_sim)

add_executable(patient patient.cpp)
set_target_properties(patient PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
target_link_libraries(patient PRIVATE gridcast_runtime)

add_dependencies(observe_tests gridcast_command patient)
target_compile_definitions(observe_tests PRIVATE GRIDCAST_BUILD="${PROJECT_BINARY_DIR}")
