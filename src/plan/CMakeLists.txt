gridcast_layer(plan USES gridcast_grid fmt::fmt-header-only xxhash)
