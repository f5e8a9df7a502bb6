gridcast_layer(storage USES base os)
