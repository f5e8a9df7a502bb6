gridcast_layer(config USES base os grid plan observe LIBRARIES ${SODIUM_ARCHIVE})
