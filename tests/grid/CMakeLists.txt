gridcast_tests(grid QUICK USES gridcast_grid)
