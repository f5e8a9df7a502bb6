// A restore gives what was saved, or is refused: it never reads the bytes as other values.
#include <gmock/gmock.h>

#include <bit>

#include "checkpoint/part_form.hpp"
#include "simulated_job.hpp"

namespace gridcast {
namespace {

using testing::MatchesRegex;

// Saves one, and gives the reason for which a restore into the other is refused, if it is.
template <class Saved, class Given>
std::string refusal() {
  std::string reason;
  simulate({.first_map = Map({1, 2}), .keeps_checkpoints = true}, [&](Communicator& world) {
    Saved saved{};
    Given given{};
    ASSERT_TRUE(world.save({{"part", saved}}));
    reason = world.restore({{"part", given}}).reason();
  });
  return reason;
}

TEST(PartForms, AnotherTypeOfTheSameSizeIsRefused) {
  EXPECT_EQ((refusal<double, long>()),
            "the state has `part` (type <i8) where the checkpoint has `part` (type <f8)");
  EXPECT_THAT((refusal<int, unsigned>()), MatchesRegex(".*<u4.* where .*<i4.*"));
  EXPECT_THAT((refusal<float[4], double[2]>()), MatchesRegex(".*<f8.* where .*<f4.*"));
  EXPECT_THAT((refusal<std::complex<float>, double>()), MatchesRegex(".*<f8.* where .*<c8.*"));
}

#if defined(__SIZEOF_FLOAT128__) && __LDBL_MANT_DIG__ == 64
TEST(PartForms, AQuadIsNoLongDouble) {
  EXPECT_THAT((refusal<__float128, long double>()), MatchesRegex(".*<f16.* where .*<F16.*"));
  EXPECT_THAT((refusal<long double[2], __float128[2]>()), MatchesRegex(".*<F16.* where .*<f16.*"));
  EXPECT_THAT((refusal<std::complex<__float128>, std::complex<long double>>()),
              MatchesRegex(".*<c32.* where .*<C32.*"));
  EXPECT_EQ((refusal<__float128[2][2], __float128[4]>()), "");
}

TEST(PartForms, AQuadFitsWhatAnEarlierReleaseMayHaveSavedOfIt) {
  using namespace std::literals;
  __float128 quad = 0;
  const RankState::Part part("part", quad);
  const checkpoint::PartForm form(part.name);
  EXPECT_FALSE(form.difference(checkpoint::PartForm("part\0<f16"sv)));
  EXPECT_TRUE(form.difference(checkpoint::PartForm("part\0<f16, order C"sv)));
}
#endif

TEST(PartForms, AnotherShapeIsRefused) {
  EXPECT_THAT((refusal<int[2][3], std::array<std::array<int, 2>, 3>>()),
              MatchesRegex(".*shape 3x2.* where .*shape 2x3.*"));
}

TEST(PartForms, BytesAFlatBufferAndAnotherNameForTheTypeFit) {
  EXPECT_EQ((refusal<double, std::byte[8]>()), "");
  EXPECT_EQ((refusal<int[2][3], int[6]>()), "");
  EXPECT_EQ((refusal<long, long long[1]>()), "");
}

TEST(PartForms, ARequestFollowsACheckpointThatHasNoTypes) {
  simulate({.first_map = Map({1, 2}), .keeps_checkpoints = true}, [](Communicator& world) {
    std::array value{1.0};
    ASSERT_TRUE(world.save({{"value", std::as_writable_bytes(std::span(value))}}));
    value[0] = 2;
    ASSERT_TRUE(world.start_save({{"value", value}}).wait());
    value[0] = 3;
    ASSERT_TRUE(world.restore({{"value", value}}));
    EXPECT_EQ(value[0], 2);
  });
}

TEST(PartForms, ARequestThatGivesNoTypesFitsAnyType) {
  simulate({.first_map = Map({1, 2}), .keeps_checkpoints = true}, [](Communicator& world) {
    std::array value{1.0};
    long other = 0;
    ASSERT_TRUE(world.save({{"value", value}}));
    ASSERT_TRUE(world.start_save({{"value", std::as_writable_bytes(std::span(value))}}).wait());
    EXPECT_TRUE(world.restore({{"value", other}}));
    EXPECT_EQ(other, std::bit_cast<long>(1.0));
  });
}

// Whatever the checkpoint before it gave, and whether it blocks or not.
TEST(PartForms, OnlyASaveThatGivesItsPartAsBytesMayBeReadAsAnotherType) {
  for (int scene = 0; scene < 8; ++scene) {
    SCOPED_TRACE(scene);
    const bool was_typed = (scene & 1) != 0;
    const bool is_typed = (scene & 2) != 0;
    const bool blocks = (scene & 4) != 0;
    simulate({.first_map = Map({1, 2}), .keeps_checkpoints = true}, [&](Communicator& world) {
      std::array value{1.0};
      const RankState typed{{"value", value}};
      const RankState bytes{{"value", std::as_writable_bytes(std::span(value))}};
      const RankState& state = is_typed ? typed : bytes;
      ASSERT_TRUE(world.save(was_typed ? typed : bytes));
      value = {2.0};
      ASSERT_TRUE(blocks ? world.save(state) : world.start_save(state).wait());
      long other = 0;
      EXPECT_EQ(world.restore({{"value", other}}).error(), is_typed ? Error::refused : Error::none);
      EXPECT_EQ(other, is_typed ? 0 : std::bit_cast<long>(2.0));
    });
  }
}

TEST(PartForms, AFormIsCutToWholeTraitsForTheRoomThatAnEarlierReleaseLeft) {
  using std::string_literals::operator""s;
  const std::string name = "field\0<f8, order C\0"s + "4x25";
  const checkpoint::PartForm form(name);
  EXPECT_EQ(form.spelled_in(0), "");
  EXPECT_EQ(form.spelled_in(13), "\0<f8, order C"s);
  EXPECT_EQ(form.spelled_in(17), "\0<f8, order C\0\0\0\0"s);
  EXPECT_EQ("field" + form.spelled_in(19), name + '\0');
}

}  // namespace
}  // namespace gridcast
