#pragma once

#include <cstddef>

namespace gridcast {

// Of the setting `record-size`. It leaves a node of 2 GB room for its links and plans.
constexpr std::size_t kRecordBytes = 1'600'000'000;

}  // namespace gridcast
