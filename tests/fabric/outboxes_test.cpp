#include "fabric/outboxes.hpp"

#include <gtest/gtest.h>

#include <vector>

namespace gridcast::fabric {
namespace {

// Items 0 to 7, dealt to the four links in turn, from the last link to the first.
Outboxes<int> two_for_each_link() {
  Outboxes<int> outboxes;
  for (int item = 0; item < 8; ++item) outboxes.push(kDirections.at(3 - item % 4), int{item});
  return outboxes;
}

// What leaves while the link to the west is refused, and holds up `held_up`.
std::vector<int> sent_by(Outboxes<int>& outboxes, LinkSet held_up = kNoLinks) {
  std::vector<int> sent;
  const bool sent_all = outboxes.offer([&](Direction link, int item) {
    if (link == Direction::west && held_up != kNoLinks) return held_up;
    sent.push_back(item);
    return kNoLinks;
  });
  EXPECT_EQ(sent_all, outboxes.empty());
  return sent;
}

TEST(Outboxes, SendTheOldestFirstWhateverItsLink) {
  Outboxes<int> outboxes = two_for_each_link();
  EXPECT_EQ(sent_by(outboxes), (std::vector{0, 1, 2, 3, 4, 5, 6, 7}));
}

TEST(Outboxes, ABusySharedPortHoldsUpAllLinksAndKeepsTheirOrder) {
  Outboxes<int> outboxes = two_for_each_link();
  EXPECT_EQ(sent_by(outboxes, kAllLinks), (std::vector{0}));
  EXPECT_EQ(sent_by(outboxes), (std::vector{1, 2, 3, 4, 5, 6, 7}));
}

TEST(Outboxes, ABusyLinkWithAPortOfItsOwnHoldsUpNoOther) {
  Outboxes<int> outboxes = two_for_each_link();
  EXPECT_EQ(sent_by(outboxes, only(Direction::west)), (std::vector{0, 2, 3, 4, 6, 7}));
  EXPECT_EQ(sent_by(outboxes), (std::vector{1, 5}));
}

TEST(Outboxes, ItemsThatAreNotDueAreOvertakenAndKeepTheirPlaces) {
  Outboxes<int> outboxes = two_for_each_link();
  std::vector<int> sent;
  outboxes.offer(
      kAllLinks, [](int item) { return item == 2 || item == 5; },
      [&](Direction /*link*/, int item) {
        sent.push_back(item);
        return kNoLinks;
      });
  EXPECT_EQ(sent, (std::vector{2, 5}));
  EXPECT_EQ(sent_by(outboxes), (std::vector{0, 1, 3, 4, 6, 7}));
}

}  // namespace
}  // namespace gridcast::fabric
