use std::time::Duration;
pub(crate) trait Knob { fn of(value: f64) -> Self; }
impl Knob for f64 { fn of(value: f64) -> Self { value } }
impl Knob for usize { fn of(value: f64) -> Self { value as usize } }
impl Knob for u32 { fn of(value: f64) -> Self { value as u32 } }
impl Knob for Duration { fn of(value: f64) -> Self { Duration::from_nanos((value * 1e3) as u64) } }
pub(crate) fn pick<T: Knob>(set: Option<f64>, default: T) -> T { set.map_or(default, T::of) }
macro_rules! k {
    ($name:ident) => { crate::bulk::control::k!($name, $name) };
    ($name:ident, $default:expr) => {{
        static VALUE: std::sync::LazyLock<Option<f64>> = std::sync::LazyLock::new(|| std::env::var(stringify!($name)).ok().map(|text| text.parse().unwrap()));
        crate::bulk::control::knob::pick(*VALUE, $default)
    }};
}
pub(crate) use k;
