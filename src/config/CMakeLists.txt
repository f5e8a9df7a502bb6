gridcast_layer(config USES base os grid plan membership observe LIBRARIES ${SODIUM_ARCHIVE})
