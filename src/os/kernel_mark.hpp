// A named mark in the running kernel, which outlives the process that made it and then expires.
//
// It is a key in the user's keyring (keyrings(7)). The kernel numbers those at random, so two
// copies of one kernel that each make the mark give it different numbers.
#pragma once

#include <optional>
#include <string>

#include "base/time.hpp"

namespace gridcast::os {

class KernelMark {
 public:
  // Finds the mark, or makes it. Nothing where keys are not to be had, as in many containers.
  static std::optional<KernelMark> named(const std::string& name, Duration lifetime);

  long number() const { return key_; }
  // Its lifetime begins again.
  bool renew() const;
  void erase() const;

 private:
  KernelMark(long key, Duration lifetime) : key_(key), lifetime_(lifetime) {}

  long key_;
  Duration lifetime_;
};

}  // namespace gridcast::os
