# Uses no layer of the library, so that no mistake can be in both.
gridcast_layer(history LIBRARIES compiled_fmt)

add_executable(check-history main.cpp)
target_link_libraries(check-history PRIVATE gridcast_history)
