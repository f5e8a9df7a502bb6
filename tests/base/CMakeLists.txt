gridcast_tests(base QUICK USES gridcast_base)
