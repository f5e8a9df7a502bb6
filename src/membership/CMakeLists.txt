gridcast_layer(membership USES gridcast_fabric)
