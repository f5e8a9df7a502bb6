gridcast_layer(observe USES gridcast_client fmt::fmt-header-only nlohmann_json::nlohmann_json)
