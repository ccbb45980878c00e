//! The package's exceptions.

use pyo3::{PyErr, import_exception};

import_exception!(dalton_ledger.errors, AccessError);
import_exception!(dalton_ledger.errors, DaltonError);
import_exception!(dalton_ledger.errors, FormatError);
import_exception!(dalton_ledger.errors, NotFoundError);
import_exception!(dalton_ledger.errors, UnavailableError);
import_exception!(dalton_ledger.errors, VerificationError);

pub fn to_format_error(error: impl ToString) -> PyErr {
    FormatError::new_err(error.to_string())
}

pub fn to_verification_error(error: impl ToString) -> PyErr {
    VerificationError::new_err(error.to_string())
}
