gridcast_tests(coding QUICK USES gridcast_coding)
