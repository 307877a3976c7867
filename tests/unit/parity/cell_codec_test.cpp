#include "parity/cell_codec.h"

#include <gtest/gtest.h>

#include <random>

#include "protocol/shadow.h"

namespace ldfs {
namespace {

using Codeword = std::vector<std::string>;

// Replaces the cells `first_index` and `second_index` by those computed from the others.
void compute_two_cells(Codeword& cells, uint32_t first_index, uint32_t second_index) {
  std::vector<SourceCell> sources;
  std::vector<TargetCell> targets;
  for (uint32_t index = 0; index < cells.size(); ++index) {
    if (index == first_index || index == second_index) {
      std::ranges::fill(cells[index], 'x');
      targets.push_back({index, cells[index].data()});
    } else {
      sources.push_back({index, cells[index].data()});
    }
  }
  compute_cells(sources, targets, cells.front().size());
}

TEST(CellCodecTest, AnyTwoCellsAreDecoded) {
  std::mt19937 random(1);
  for (const uint32_t data_cell_count : kDataCellCounts) {
    for (const size_t size : {1, 15, 63, 64, 1000}) {
      Codeword expected(data_cell_count + kParityCellCount, std::string(size, '\0'));
      for (std::string& cell : expected) std::ranges::generate(cell, std::ref(random));
      compute_two_cells(expected, data_cell_count, data_cell_count + 1);
      for (uint32_t second_index = 1; second_index < expected.size(); ++second_index) {
        for (uint32_t first_index = 0; first_index < second_index; ++first_index) {
          Codeword cells = expected;
          compute_two_cells(cells, first_index, second_index);
          EXPECT_EQ(cells, expected) << size << " " << first_index << " " << second_index;
        }
      }
    }
  }
}

// Parity cell p has the factor 1 / (p xor d) for data cell d, in GF(2^8) with the polynomial 0x11d.
TEST(CellCodecTest, ParityHasTheStoredFormat) {
  Codeword cells{{1, 0}, {0, 1}, {0, 0}, {0, 0}, "..", ".."};
  compute_two_cells(cells, 4, 5);
  EXPECT_EQ(cells[4], "\x47\xa7");
  EXPECT_EQ(cells[5], "\xa7\x47");
}

TEST(ShadowTest, EachStripeIsInTheListOfItsGroup) {
  for (const uint64_t size : {0, 1, 4096, 7 * 4096, (23 * 4096) + 5}) {
    const Shadow shadow{{.inode = 9, .stripe_size = 4096, .group_count = 7}, 1, 8, size};
    std::vector<std::vector<uint64_t>> expected_indexes(shadow.layout.group_count);
    std::vector<uint64_t> expected_bytes(shadow.layout.group_count);
    for (uint64_t index = 0; index * 4096 < size; ++index) {
      const GroupId group = locate_group(shadow.layout, index * 4096);
      expected_indexes[group].push_back(index);
      expected_bytes[group] += (std::min<uint64_t>(4096, size - (index * 4096)) + 7) / 8;
    }
    for (GroupId group = 0; group < shadow.layout.group_count; ++group) {
      EXPECT_EQ(list_group_stripes(shadow, group), expected_indexes[group]);
      EXPECT_EQ(count_cell_bytes(shadow, group), expected_bytes[group]);
    }
  }
}

}  // namespace
}  // namespace ldfs
