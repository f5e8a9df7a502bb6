// A limit on the sum of what all of a node's communicators take of something.
#pragma once

#include <cstddef>
#include <utility>

namespace gridcast::engine {

class Quota {
 public:
  // What one user has taken. It must not outlive the quota.
  class Share {
   public:
    explicit Share(Quota& quota) : quota_(quota) {}
    Share(const Share&) = delete;
    Share& operator=(const Share&) = delete;
    ~Share() { give_back(); }

    bool empty() const { return taken_ == 0; }
    // Takes nothing if there is too little left.
    bool take(std::size_t amount) {
      if (amount > quota_.left_) return false;
      quota_.left_ -= amount;
      taken_ += amount;
      return true;
    }
    void give_back() { quota_.left_ += std::exchange(taken_, 0); }

   private:
    Quota& quota_;
    std::size_t taken_ = 0;
  };

  explicit Quota(std::size_t amount) : left_(amount) {}

 private:
  std::size_t left_;
};

}  // namespace gridcast::engine
