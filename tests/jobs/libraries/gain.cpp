// Built twice, with two values of GAIN, for programs/sums_its_shares.cpp.
extern "C" __attribute__((visibility("default"))) int gain_of_library() { return GAIN; }
