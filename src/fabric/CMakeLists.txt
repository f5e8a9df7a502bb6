gridcast_layer(fabric USES gridcast_grid xxhash)
