// Runs a test that is written with numbered starts in both forms that the ingest contract accepts.
#pragma once

#include <gtest/gtest.h>

#include "support/appliance.h"

namespace tidewave::ingest {

enum class UrlForm : std::uint8_t { kNumbered, kAppliance };

inline auto both_forms() {
  return testing::Values(UrlForm::kNumbered, UrlForm::kAppliance);
}

inline std::string form_name(const testing::TestParamInfo<UrlForm>& info) {
  return info.param == UrlForm::kNumbered ? "numbered" : "appliance";
}

class InBothForms : public testing::TestWithParam<UrlForm>, public Rig {
 protected:
  explicit InBothForms(Dating dating = Dating::kAdded) {
    if (is_appliance()) send_as_appliance(*this, dating);
  }

  static bool is_appliance() { return GetParam() == UrlForm::kAppliance; }
};

}  // namespace tidewave::ingest
