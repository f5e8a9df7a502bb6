gridcast_layer(observe USES gridcast_fabric fmt::fmt-header-only nlohmann_json::nlohmann_json)
target_include_directories(gridcast_observe PUBLIC ${PROJECT_SOURCE_DIR}/src)
