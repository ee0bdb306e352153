// Compiles fmt once. Its packages have no static library, and header-only mode doubles the project's build time.
#include <fmt/format-inl.h>

#include <locale>

FMT_BEGIN_NAMESPACE
using namespace detail;  // NOLINT(google-build-using-namespace): the namespace of locale_ref varies by fmt version.

template std::locale locale_ref::get<std::locale>() const;
template thousands_sep_result<char> detail::thousands_sep_impl(locale_ref);
template char detail::decimal_point_impl(locale_ref);
template dragonbox::decimal_fp<float> dragonbox::to_decimal(float) noexcept;
template dragonbox::decimal_fp<double> dragonbox::to_decimal(double) noexcept;
FMT_END_NAMESPACE
