find_library(SODIUM_ARCHIVE libsodium.a REQUIRED)
gridcast_layer(runtime USES gridcast_observe fmt::fmt-header-only Threads::Threads ${SODIUM_ARCHIVE})
target_include_directories(gridcast_runtime PUBLIC ${PROJECT_SOURCE_DIR}/src)
