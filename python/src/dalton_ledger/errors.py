"""The exceptions of this package, except `TransactionError`, which carries an outcome."""


class DaltonError(Exception):
    """The base class."""


class FormatError(DaltonError, ValueError):
    """An argument, file or reply is malformed or out of range."""


class VerificationError(DaltonError):
    """A certificate or signature does not prove what it claims."""


class NotFoundError(DaltonError, LookupError):
    """More than f stake signed that the ledger does not hold the object."""


class AccessError(DaltonError, PermissionError):
    """The data is private, and the client's key may not read it."""


class UnavailableError(DaltonError, TimeoutError):
    """Too few nodes gave a valid answer before the timeout."""
