/* Things that only gfortran's own records can tell. */
#include "gfortran_layouts.h"

#include <stdlib.h>
#include <string.h>

struct Polymorphic {
  void* start;
  const struct DynamicType* type;
};

/* An assumed-size array's last upper bound is -1, whatever its lower bound. So a(0:*) comes to C as
 * empty, and a(-3:*) as three elements. All other arrays are renumbered from 1. */
int gridcast_may_be_assumed_size_(const struct Array* array) {
  return array->rank > 0 && array->dimensions[array->rank - 1].upper_bound == -1;
}

const void* gridcast_dynamic_type_(const struct Polymorphic* variable) { return variable->type; }

/* A class(*) array is its descriptor, and then its type. */
static const struct DynamicType* type_after(const struct Array* array) {
  return *(const struct DynamicType* const*)(const void*)&array->dimensions[array->rank];
}

/* Null unless the elements may have allocatable components. */
const void* gridcast_type_of_elements_(const struct Array* array) {
  return type_after(array)->finalize == NULL ? NULL : type_after(array);
}

/* cells%depth has the descriptor of `cells` and the type of `depth`, and waves%im likewise. */
int gridcast_is_part_of_each_(const struct Array* array) {
  enum { kComplex = 4, kDerived = 5 };
  return (array->type == kComplex || array->type == kDerived) &&
         type_after(array)->size < array->element_size;
}

/* Copies of an element differ only if each has components of its own. Those are then never freed,
 * since that would run the program's final procedures. */
int gridcast_holds_allocations(const struct DynamicType* type, const char* start, size_t bytes) {
  if (type == NULL || type->finalize == NULL || start == NULL || type->size == 0) return 0;
  char* copies = calloc(2, type->size);
  int differ = copies == NULL;
  for (size_t at = 0; !differ && at + type->size <= bytes; at += type->size) {
    type->copy(start + at, copies);
    type->copy(start + at, copies + type->size);
    differ = memcmp(copies, copies + type->size, type->size) != 0;
  }
  free(copies);
  return differ;
}
