// An operation that this file keeps to itself. Tests compile it twice: as SUM, and as MAXIMUM.
#include <gridcast/gridcast.hpp>

namespace {

struct Merge {
  int operator()(int a, int b) const {
#ifdef MAXIMUM
    return a < b ? b : a;
#else
    return a + b;
#endif
  }
};

int merge(int a, int b) { return Merge()(a, b); }

}  // namespace

// It is outside the unnamed namespace, which would show in the lambda's name.
static gridcast::Reduction<int> lambda() {
  return gridcast::custom<int>([](int a, int b) { return merge(a, b); });
}

#ifdef MAXIMUM
extern "C" void own_maximum(std::string_view form, gridcast::Reduction<int>& made) {
#else
extern "C" void own_sum(std::string_view form, gridcast::Reduction<int>& made) {
#endif
  if (form == "struct") made = gridcast::custom<int>(Merge());
  if (form == "lambda") made = lambda();
  if (form == "function") made = gridcast::custom<int>(merge);
#ifdef __cpp_rtti
  using Wrapper = std::function<int(int, int)>;
#else
  using Wrapper = Merge;  // custom() then takes no std::function.
#endif
  if (form == "wrapped") made = gridcast::custom<int>(Wrapper(Merge())).borrowing();
}
