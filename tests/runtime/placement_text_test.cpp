#include "config/placement_text.hpp"

#include <gmock/gmock.h>

#include <random>

#include "bootstrap/job_config.hpp"

namespace gridcast::runtime {
namespace {

// A digit for each node, and a space between rows.
std::string drawn(std::string_view text, const Shape& shape) {
  const Placement placement = config::parse_placement(text, shape);
  std::string digits;
  for (std::size_t node = 0; node < shape.size(); ++node) {
    if (node > 0 && node % shape.columns == 0) digits += ' ';
    digits += std::to_string(placement.machine(node_id(node)));
  }
  return digits;
}

TEST(PlacementText, NamesEveryUsualShare) {
  const Shape shape{2, 4};
  EXPECT_EQ(drawn("1", shape), "0000 0000");
  EXPECT_EQ(drawn("rows", shape), "0000 1111");
  EXPECT_EQ(drawn("columns", shape), "0123 0123");
  EXPECT_EQ(drawn("nodes", shape), "0123 4567");
  EXPECT_EQ(drawn("1x2", shape), "0011 2233");
  EXPECT_EQ(drawn("2x3", shape), "0001 0001");
  EXPECT_EQ(drawn("0-2,...", shape), "0120 1201");
  EXPECT_EQ(drawn("7:3,4-5:2,7", shape), "0001 1220");
}

TEST(PlacementText, ANumberKeepsRowsWholeUnlessThatOverloadsAMachine) {
  EXPECT_EQ(drawn("2", {5, 2}), "00 00 00 11 11");
  EXPECT_EQ(drawn("2", {3, 2}), "00 01 11");
  EXPECT_EQ(drawn("4", {2, 4}), "0011 2233");
}

TEST(PlacementText, RefusesWhatDoesNotFitTheGrid) {
  for (const char* bad : {"", "row", "0", "9", "0x2", "0,1", "0-8", "3-1,...", "0:0,...", "...",
                          "0,...,1", "0:2147483647", "65536,...", "0:1:8", "-1,...", ","}) {
    EXPECT_THROW(config::parse_placement(bad, {2, 4}), std::invalid_argument) << bad;
  }
}

TEST(PlacementText, IsShortAndTheSameHoweverItWasWritten) {
  const Shape shape{128, 128};
  for (const auto& [given, written] :
       std::map<std::string, std::string>{{"0-127:128", "rows"},
                                          {"0-16383", "nodes"},
                                          {"0-127,...", "columns"},
                                          {"256", "1x64"},
                                          {"100", "100"},
                                          {"5:16384", "1"},
                                          {"9,8,7,6,5,...", "0-4,..."}}) {
    EXPECT_EQ(config::placement_text(config::parse_placement(given, shape), shape), written);
  }
}

TEST(PlacementText, AnyPlacementReadsBack) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 2000; ++trial) {
    const Shape shape{1 + trial % 5, 1 + trial % 7};
    std::vector<std::uint16_t> table(shape.size());
    for (std::uint16_t& machine : table) machine = random() % (1 + trial % 4);
    const Placement placement(table);
    const std::string text = config::placement_text(placement, shape);
    EXPECT_EQ(config::parse_placement(text, shape), placement) << text;
  }
}

TEST(PlacementText, AMachineCarriesTwiceTheBandwidthUnlessTold) {
  const auto rate = [](const config::SettingTexts& texts) {
    const config::Settings settings = config::read_settings(texts);
    return settings.placement.bytes_per_second(settings.speed);
  };
  EXPECT_EQ(rate({{"bandwidth", "5MB/s"}}), 10e6);
  EXPECT_EQ(rate({{"machine-bandwidth", "7MB/s"}, {"placement", "rows"}}), 7e6);
}

// Rank 0 hears that the last node is on its own machine, and the two between on another.
TEST(PlacementText, AnExchangeFillsItInUnlessItIsGiven) {
  const auto found = [](config::SettingTexts texts) {
    texts.merge(config::SettingTexts{{"grid", "1x4"}, {"wrap", "false"}, {"listen", "127.0.0.1"}});
    const bootstrap::JobConfig job = bootstrap::JobConfig::from_exchange(
        config::read_settings(texts), [](const std::string& mine) {
          return std::vector<std::string>{mine, "7 127.0.0.1 1", "7 127.0.0.1 2", mine};
        });
    return job.terms().at("placement");
  };
  EXPECT_EQ(found({}), "found:0,1:2,...");
  EXPECT_EQ(found({{"placement", "1"}}), "1");
}

TEST(Exchange, TellsEachNodesHostName) {
  const bootstrap::JobConfig job = bootstrap::JobConfig::from_exchange(
      config::read_settings({{"grid", "1x2"}, {"listen", "127.0.0.1"}}),
      [](const std::string& mine) {
        return std::vector<std::string>{mine, "7 127.0.0.1 1 @far"};
      });
  EXPECT_EQ(job.settings.describe(node_id(1)), "node 1 at (0,1) of far");
}

}  // namespace
}  // namespace gridcast::runtime
