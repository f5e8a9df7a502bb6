gridcast_layer(observe USES base grid membership engine LIBRARIES nlohmann_json::nlohmann_json
               PRECOMPILED json)
