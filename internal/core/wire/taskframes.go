package wire

// TaskFrame is a frame for one instance. The engine routes it by that alone.
type TaskFrame interface {
	Frame
	About() Instance
}

// BodyFrame is a frame of the transfer of a block's body.
type BodyFrame interface {
	TaskFrame
	isOfBody()
}

// SigningFrame is a frame of a way of signing.
type SigningFrame interface {
	TaskFrame
	isOfSigning()
}

func (f *Consensus) About() Instance    { return f.Instance }
func (f *Offer) About() Instance        { return f.Instance }
func (f *GoAhead) About() Instance      { return f.Instance }
func (f *Shortfall) About() Instance    { return f.Instance }
func (f *Piece) About() Instance        { return f.Instance }
func (f *Receipt) About() Instance      { return f.Instance }
func (f *Padding) About() Instance      { return f.Instance }
func (f *Partials) About() Instance     { return f.Instance }
func (f *Coins) About() Instance        { return f.Instance }
func (f *LeafPartials) About() Instance { return f.Instance }

func (*Piece) isOfBody()   {}
func (*Receipt) isOfBody() {}
func (*Padding) isOfBody() {}

func (*Partials) isOfSigning()     {}
func (*Coins) isOfSigning()        {}
func (*LeafPartials) isOfSigning() {}
