gridcast_layer(grid USES base)
