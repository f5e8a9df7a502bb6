/* Things that only gfortran's own records can tell. */
#include "gfortran_layouts.h"

#include <stdlib.h>
#include <string.h>

enum { kInteger = 1, kComplex = 4, kDerived = 5, kCharacter = 6 };

struct Polymorphic {
  void* start;
  const struct DynamicType* type;
};

/* An assumed-size array's last upper bound is -1, whatever its lower bound. So a(0:*) comes to C as
 * empty, and a(-3:*) as three elements. All other arrays are renumbered from 1. */
int gridcast_may_be_assumed_size_(const struct Array* array) {
  return array->rank > 0 && array->dimensions[array->rank - 1].upper_bound == -1;
}

/* For an argument of assumed rank. A packed copy of cells%depth is the only one numbered from 0. */
int gridcast_is_packed_copy_(const struct Array* array) {
  for (int i = 0; i < array->rank; ++i) {
    if (array->dimensions[i].lower_bound != 0) return 0;
  }
  return array->rank > 0;
}

static int has_no_gaps(const struct Array* array) {
  ptrdiff_t stride = 1;
  for (int i = 0; i < array->rank; ++i) {
    if (array->dimensions[i].stride != stride) return 0;
    stride *= array->dimensions[i].upper_bound - array->dimensions[i].lower_bound + 1;
  }
  return 1;
}

/* The span is the distance between elements, where a pointer has made that longer than one of them.
 * `a = reshape(...)` and the like allocate an array without setting it, so it may be anything. */
int gridcast_is_whole_but_for_its_span_(const struct Array* array) {
  const ptrdiff_t longest_element = (ptrdiff_t)1 << 40;
  if (array->type < kInteger || array->type > kCharacter || array->type == kDerived) return 0;
  if (array->span >= (ptrdiff_t)array->element_size && array->span < longest_element) return 0;
  return has_no_gaps(array);
}

const void* gridcast_dynamic_type_(const struct Polymorphic* variable) { return variable->type; }

/* A class(*) array is its descriptor, and then its type. */
static const struct DynamicType* type_after(const struct Array* array) {
  return *(const struct DynamicType* const*)(const void*)&array->dimensions[array->rank];
}

/* A parameterized type has no hash. Its components whose length is a parameter are allocated,
 * though it is not marked for finalizing. */
static int may_allocate(const struct DynamicType* type) {
  return type->finalize != NULL || (type->hash == 0 && type->copy != NULL);
}

/* Null unless the elements may have allocated components. */
const void* gridcast_type_of_elements_(const struct Array* array) {
  return may_allocate(type_after(array)) ? type_after(array) : NULL;
}

int gridcast_has_parts_(const struct Array* array) {
  return array->type == kComplex || array->type == kDerived;
}

/* cells%depth has the descriptor of `cells` and the type of `depth`, and waves%im likewise. */
int gridcast_is_part_of_each_(const struct Array* array) {
  return gridcast_has_parts_(array) && type_after(array)->size < array->element_size;
}

/* A polymorphic array keeps its declared type's size, even inside `select type`. This is the true
 * one, if it is larger and such elements fill the array, and otherwise 0. */
size_t gridcast_size_of_extended_elements_(const struct Array* array) {
  const size_t size = type_after(array)->size;
  const int is_extended = array->type == kDerived && size > array->element_size;
  return is_extended && array->span == (ptrdiff_t)size && has_no_gaps(array) ? size : 0;
}

/* Copies of an element differ only if each has components of its own. Those are then never freed,
 * since that would run the program's final procedures. */
int gridcast_holds_allocations(const struct DynamicType* type, const char* start, size_t bytes) {
  if (type == NULL || !may_allocate(type) || start == NULL || type->size == 0) return 0;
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
