#include <gtest/gtest.h>

#include "store/sqlite_store.h"
#include "tests/base/scratch.h"

namespace tw {
namespace {

TEST(RemadeFolder, IsLockedAsTheFirstWas) {
  const ScratchFolder scratch;
  const std::filesystem::path folder = scratch.path / "data";
  const auto store = std::get<std::unique_ptr<Store>>(open_sqlite_store(folder));
  const auto refuses_another = [&] { return std::holds_alternative<std::string>(open_sqlite_store(folder)); };
  ASSERT_TRUE(refuses_another());
  std::filesystem::remove_all(folder);
  for (int tries = 0; tries < 2; ++tries) store->execute({{1, store::Put{{.result = Bytes(100, 'r')}}, 1}});
  ASSERT_TRUE(std::filesystem::exists(folder / "results.db"));
  const bool refused = refuses_another();
  EXPECT_TRUE(refused);
}

}  // namespace
}  // namespace tw
