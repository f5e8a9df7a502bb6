// A launcher's process outlasts its attempts and places, and people edit files meanwhile. So it
// reads each file that it was given once, and keeps to what it found.
#pragma once

#include <map>
#include <mutex>
#include <string>

namespace gridcast::os {

template <class Content>
class FirstReadings {
 public:
  // What `read(name)` gave when it first returned.
  template <class Read>
  Content of(const std::string& name, Read read) {
    const std::scoped_lock lock(mutex_);
    if (!contents_.contains(name)) contents_.emplace(name, read(name));
    return contents_.at(name);
  }

 private:
  std::mutex mutex_;
  std::map<std::string, Content> contents_;
};

}  // namespace gridcast::os
