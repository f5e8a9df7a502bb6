gridcast_layer(transport USES base os grid fabric engine config LIBRARIES ${CRYPTO_ARCHIVE})
