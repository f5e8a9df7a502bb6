#pragma once

#include <cstddef>
#include <span>

namespace gridcast::os {

// For large memory that is yet to be touched, all of it. It is only advice, and cannot fail.
void prefer_huge_pages(std::span<std::byte> bytes);

}  // namespace gridcast::os
