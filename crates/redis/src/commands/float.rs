//! The arithmetic of `INCRBYFLOAT`. Redis uses C's `long double`, so 0.1 + 0.2 is 0.3; with an `f64` it
//! would not be. We use the same 80-bit format, in software, and so answer alike on every processor.

use crate::error::Outcome;
use rustc_apfloat::{Float as _, Round, Status, ieee::X87DoubleExtended};

pub const NOT_A_FLOAT: &str = "ERR value is not a valid float";
const DECIMALS: usize = 17;

#[derive(Clone, Copy)]
pub struct Float(X87DoubleExtended);

impl Float {
    pub const ZERO: Float = Float(X87DoubleExtended::ZERO);

    pub fn parse(text: &[u8]) -> Option<Float> {
        let text = str::from_utf8(text).ok().filter(|text| text.len() < 5 * 1024)?;
        // Rust's grammar for floats is C's, less hexadecimal.
        let rough = text.parse::<f64>().ok().filter(|rough| !rough.is_nan())?;
        if text.contains(['i', 'I']) {
            return Some(Float(if rough < 0.0 {
                -X87DoubleExtended::INFINITY
            } else {
                X87DoubleExtended::INFINITY
            }));
        }
        let exponent = text.split_once(['e', 'E']).map_or(Ok(0), |(_, exponent)| exponent.parse::<i16>());
        exponent.ok()?;
        let parsed = X87DoubleExtended::from_str_r(text, Round::NearestTiesToEven).ok()?;
        let vanished = parsed.value.is_zero() && parsed.status.contains(Status::UNDERFLOW);
        (parsed.value.is_finite() && !vanished).then_some(Float(parsed.value))
    }

    pub fn is_finite(self) -> bool {
        self.0.is_finite()
    }

    /// The sum, in decimal without an exponent.
    pub fn plus(self, other: Float) -> Outcome<String> {
        let sum = Float((self.0 + other.0).value);
        Ok(sum.is_finite().then(|| sum.decimal()).ok_or("ERR increment would produce NaN or Infinity")?)
    }

    /// Rounded to 17 decimals, without trailing zeros.
    fn decimal(self) -> String {
        let bits = self.0.to_bits();
        // The value is mantissa × 2^exponent.
        let (mantissa, exponent) = (bits as u64, ((bits >> 64) as i32 & 0x7fff) - 16383 - 63);
        let digits = if exponent >= 0 {
            shifted_left(mantissa, exponent as u32)
        } else {
            let scaled = shifted_right(u128::from(mantissa) * 10u128.pow(DECIMALS as u32), -exponent as u32);
            let mut digits = format!("{scaled:0>width$}", width = DECIMALS + 1);
            digits.insert(digits.len() - DECIMALS, '.');
            digits.trim_end_matches('0').trim_end_matches('.').to_owned()
        };
        if self.0.is_negative() && digits != "0" { format!("-{digits}") } else { digits }
    }
}

/// Rounds half to even.
fn shifted_right(number: u128, shift: u32) -> u128 {
    let Some(whole) = number.checked_shr(shift) else { return 0 };
    let (rest, half) = (number - (whole << shift), 1 << (shift - 1));
    whole + u128::from(rest > half || rest == half && whole % 2 == 1)
}

/// In decimal, to as many as 4,933 digits.
fn shifted_left(number: u64, mut shift: u32) -> String {
    const BASE: u128 = 10u128.pow(18);
    let mut limbs = vec![u128::from(number) % BASE, u128::from(number) / BASE];
    while shift > 0 {
        let (step, mut carry) = (shift.min(56), 0);
        for limb in &mut limbs {
            let wide = (*limb << step) + carry;
            (*limb, carry) = (wide % BASE, wide / BASE);
        }
        limbs.push(carry);
        shift -= step;
    }
    let digits: String = limbs.iter().rev().map(|limb| format!("{limb:018}")).collect();
    digits.trim_start_matches('0').to_owned()
}

/// As C's `%.*g`.
pub fn format_number(number: f64, digits: usize) -> String {
    let trimmed = |text: &str| {
        if text.contains('.') { text.trim_end_matches('0').trim_end_matches('.') } else { text }.to_owned()
    };
    let scientific = format!("{number:.*e}", digits - 1);
    let Some((mantissa, exponent)) = scientific.split_once('e') else { return scientific.to_lowercase() };
    match exponent.parse::<i32>().unwrap_or(0) {
        exponent @ -4.. if exponent < digits as i32 => {
            trimmed(&format!("{number:.*}", (digits as i32 - 1 - exponent) as usize))
        }
        exponent => format!("{}e{exponent:+03}", trimmed(mantissa)),
    }
}
