#include <gmock/gmock.h>

#include "edited_history.hpp"

namespace gridcast::history {
namespace {

// Rank 1 takes two messages, refuses one that is too long, and waits in vain once rank 0 has left.
constexpr std::string_view kSound = R"(
opened rank=0 life=a comm=pair roster=0-1 members=0-1 next=0 successes=0
opened rank=1 life=a comm=pair roster=0-1 members=0-1 next=0 successes=0
send rank=0 life=a comm=pair id=s1 to=1 tag=4 bytes=10
settled rank=0 life=a id=s1 error=none
send rank=0 life=a comm=pair id=s2 to=1 tag=5 bytes=10
settled rank=0 life=a id=s2 error=none
send rank=0 life=a comm=pair id=s3 to=1 tag=6 bytes=99
settled rank=0 life=a id=s3 error=none
parted rank=0 life=a comm=pair
ended rank=0 life=a
receive rank=1 life=a comm=pair id=r1 tag=4 ignored=3 room=20
receive rank=1 life=a comm=pair id=r2 from=0 tag=4 ignored=1 room=10
settled rank=1 life=a id=r2 error=none message=s2 from=0 tag=5 bytes=10 output=exact
settled rank=1 life=a id=r1 error=none message=s1 from=0 tag=4 bytes=10 output=exact
receive rank=1 life=a comm=pair id=r3 from=0 tag=6 room=98
settled rank=1 life=a id=r3 error=refused message=s3 from=0 tag=6 bytes=99 output=untouched
receive rank=1 life=a comm=pair id=r4 tag=7 room=8
settled rank=1 life=a id=r4 error=mismatch output=untouched
ended rank=1 life=a
)";

constexpr std::string_view kSoundSaves = R"(
saved rank=0 life=a seq=1 error=none step=1
saved rank=1 life=a seq=1 error=none step=1
send rank=0 life=a comm=world id=s1 to=1 tag=0 bytes=1
settled rank=0 life=a id=s1 error=none
saved rank=0 life=a seq=2 error=none step=2
receive rank=1 life=a comm=world id=r1 tag=0 room=1
settled rank=1 life=a id=r1 error=none message=s1 from=0 tag=0 bytes=1 output=exact
saved rank=1 life=a seq=2 error=none step=2
)";

TEST(MessageHistory, ShowsEachBrokenPromise) {
  EXPECT_EQ(breaches_of(kSound, {}), "");
  const std::vector<std::pair<std::string, Edits>> forgeries = {
      {"another has taken", {{"message=s2 from=0 tag=5", "message=s1 from=0 tag=4"}}},
      {"nobody sent", {{"message=s2", "message=s9"}}},
      {"does not fit", {{"id=r2 from=0 tag=4 ignored=1", "id=r2 from=0 tag=4 ignored=0"}}},
      {"another sender, tag or size", {{"tag=5 bytes=10 output", "tag=5 bytes=9 output"}}},
      {"too long", {{"room=98", "room=99"}}},
      {"its buffer was other", {{"output=exact", "output=other"}}},
      {"its buffer was zeroed", {{"bytes=99 output=untouched", "bytes=99 output=zeroed"}}},
      {"passed over the earlier message s1",
       {{"r2 error=none message=s2 from=0 tag=5", "r2 error=none message=s1 from=0 tag=4"},
        {"r1 error=none message=s1 from=0 tag=4", "r1 error=none message=s2 from=0 tag=5"}}},
      {"crossed a change", {{"next=0", "next=3"}}},
      {"succeeded after its life's end",
       {{"settled rank=1 life=a id=r1",
         "opened rank=1 life=a comm=pair roster=0-1 members=0-1 next=3 successes=0\n"
         "settled rank=1 life=a id=r1"}}},
      {"never left", {{"parted rank=0", "# rank=0"}}},
      {"mismatch in place of s3",
       {{"error=refused message=s3 from=0 tag=6 bytes=99", "error=mismatch"}}},
      {"due to the earlier receive r1",
       {{"error=none message=s1 from=0 tag=4 bytes=10 output=exact",
         "error=mismatch output=untouched"}}},
      {"mismatch, but was received", {{"s1 error=none", "s1 error=mismatch"}}},
      {"never had an outcome", {{"settled rank=0 life=a id=s2", "#"}}}};
  for (const auto& [breach, edits] : forgeries)
    EXPECT_THAT(breaches_of(kSound, edits), testing::HasSubstr(breach));
}

TEST(MessageHistory, ShowsAMessageThatCrossesASaveOrARestore) {
  using testing::HasSubstr;
  const auto before_receiving = [](const std::string& line) {
    return breaches_of(kSoundSaves, {{"receive rank=1", line + "\nreceive rank=1"}});
  };
  EXPECT_EQ(breaches_of(kSoundSaves, {}), "");
  EXPECT_THAT(before_receiving("saved rank=1 life=a seq=2 error=none step=2"),
              HasSubstr("crossed a save"));
  EXPECT_THAT(
      before_receiving("restored rank=1 life=a seq=1000000000000 error=none step=1 state=a"),
      HasSubstr("crossed a change"));
  EXPECT_THAT(breaches_of(kSoundSaves, {{"receive rank=1", "#"}, {"settled rank=1", "#"}}),
              HasSubstr("never received"));
}

}  // namespace
}  // namespace gridcast::history
