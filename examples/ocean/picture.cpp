#include "picture.hpp"

#define STB_IMAGE_WRITE_IMPLEMENTATION
#include <stb/stb_image_write.h>

#include <array>
#include <cmath>

#include "whole_file.hpp"

namespace ocean {
namespace {

using Colour = std::array<unsigned char, 3>;

constexpr Colour kLand = {196, 176, 128};
constexpr Colour kTrough = {6, 24, 72};
constexpr Colour kRest = {28, 112, 168};
constexpr Colour kCrest = {232, 248, 255};

Colour colour_of(double height, double slope) {
  const double shade = std::tanh(1.5 * height + 3 * slope);
  const Colour& extreme = shade > 0 ? kCrest : kTrough;
  Colour colour{};
  for (std::size_t i = 0; i < colour.size(); ++i) {
    colour[i] = static_cast<unsigned char>(std::lerp(kRest[i], extreme[i], std::abs(shade)));
  }
  return colour;
}

}  // namespace

void draw(const Tiling& tiling, const Basin& basin, std::span<const Cell> cells,
          const std::filesystem::path& file) {
  const auto [rows, columns] = basin.size;
  std::vector<Colour> pixels(cells.size(), kLand);
  for (int row = 0; row < rows; ++row) {
    for (int column = 0; column < columns; ++column) {
      if (!is_sea(tiling, basin, row, column)) continue;
      const int here = row * columns + column;
      const int lit_from = is_sea(tiling, basin, row - 1, column - 1) ? here - columns - 1 : here;
      pixels[here] = colour_of(cells[here].height, cells[here].height - cells[lit_from].height);
    }
  }
  // Given a file's name, stb would not notice that a write had failed.
  std::string png;
  const auto keep = [](void* text, void* bytes, int size) {
    static_cast<std::string*>(text)->append(static_cast<const char*>(bytes), size);
  };
  if (stbi_write_png_to_func(keep, &png, columns, rows, 3, pixels.data(), 0) == 0) {
    throw std::runtime_error("cannot draw " + file.string());
  }
  write_whole_file(file, png);
}

}  // namespace ocean
