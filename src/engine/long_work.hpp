// A rank may list millions of messages. Their node must show life while it works through them.
#pragma once

#include "engine/node.hpp"

namespace gridcast::engine {

class LongWork {
 public:
  explicit LongWork(Host& host) : host_(host) {}

  // For each turn of a loop over them.
  void step() {
    if (++steps_ % kStepsInSilence == 0) host_.keep_in_touch();
  }

  // For a list that is no longer needed. To free a long one is a single step, of up to a second.
  template <class Owner>
  void let_go_of(Owner& owner, std::size_t length) const {
    if (length > kStepsInSilence) host_.free_aside(std::make_shared<Owner>(std::move(owner)));
  }
  template <class Item>
  void let_go_of(std::vector<Item>& list) const {
    let_go_of(list, list.capacity());
  }

 private:
  static constexpr std::size_t kStepsInSilence = 4096;

  Host& host_;
  std::size_t steps_ = 0;
};

}  // namespace gridcast::engine
